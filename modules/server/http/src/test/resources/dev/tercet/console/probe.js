// Stands in for a console file.
