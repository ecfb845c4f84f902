package dev.tercet.model;

import com.fasterxml.jackson.annotation.JsonFormat;

/** One slice and the tally beside it. Replicas have the same name and produce the same results. */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Part(int generation, int site, int index) {}
