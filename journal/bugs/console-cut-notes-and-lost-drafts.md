# The console cut long notes and lost drafts

A pasted note lost all after 2,000 characters, and a reason all after 200. A reload, or a token's expiry, lost whatever was being written.

**Found by** trying the console in Chromium as a new user would.

**Cause.** A field's `maxLength` cuts a paste without a word, and drafts were held in a variable.

**Fix.** A text that is too long stays whole and is refused. Drafts are in the browser's storage, under their author's name.

**Test.** `ConsoleSafetyTest`, in `aLongNoteIsRefusedWhole`, `aDraftOutlastsAReloadAndTheToken` and `signingOutAsksBeforeItDeletesADraft`.

**Cost.** A draft stays in the browser until it is saved or its author signs out, and no erasure reaches it.
