# Alerts by the dates of calls

## Clues

A pass names the new edges whose triangles look young, by the dates in the row that it has just read.
