# Shrinks buffers, chunks and files, so that the simulation's trickle of records fills them as a heavy load would.
# Apply it to a copy of the sources; journal/simulation.md has the command.
s/\b(TARGET_BYTES|CHUNK_BYTES|STEP_BYTES|TAIL_BYTES) = [0-9]+ << [0-9]+;/\1 = 1_000;/
s/\b(MAX_BODY_BYTES|MIN_WINDOW_BYTES) = [0-9]+ << [0-9]+;/\1 = 300;/
s/\b(KEEP_BYTES|RECENT_BYTES|AHEAD_BYTES) = [0-9]+ << [0-9]+;/\1 = 2_000;/
s/\bMEMORY_BYTES = [0-9]+ << [0-9]+;/MEMORY_BYTES = 8_000;/
s/\b(SEGMENT_RECORDS|MAX_ENTRIES|FRAME_RECORDS) = [0-9_]+;/\1 = 12;/
s/\bCACHED_INDEXES = [0-9_]+;/CACHED_INDEXES = 3;/
s/\bNEIGHBOURS_PER_PAGE = [0-9_]+;/NEIGHBOURS_PER_PAGE = 3;/
# With so few neighbours to a page no walk is short, so a listing may always get its 410 once that is due.
/^ +demandLargePages\(/d
s/\b(RECENT_EPOCHS|SHORT_EPOCHS) = [0-9]{3};/\1 = 8;/
s/\b(ROLL_MILLIS|KEEP_MILLIS|FAR_AHEAD_MILLIS) = [0-9_]+;/\1 = 3_000;/
s/\bGIANT_EDGES = [0-9_]+;/GIANT_EDGES = 300;/
# Short outages then have stand-ins, credits on disk and shortcuts, and most restarts find a snapshot.
s/\b(AWAY_MILLIS|STILL_AHEAD_MILLIS) = [0-9_]+;/\1 = 1_000;/
s/\b(long MEMORY_MILLIS|LOOK_MILLIS) = [0-9]{2}_000;/\1 = 1_000;/
s/\bPIECE_BYTES = 2 << 20;/PIECE_BYTES = 1_000;/
s/\bPIECE_BYTES = 32 << 10;/PIECE_BYTES = 200;/
s/\bPIECE_MILLIS = [0-9]+;/PIECE_MILLIS = 10;/
