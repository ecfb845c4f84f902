# A shadow that copies

A shadow site copies the home site's changes and credits while they come to under 6 bytes a record, and computes one epoch a minute as a check. `closing.CopyCost` and `closing.Standby` have the rules.
