package dev.tercet.feed;

/** Epochs that a log should have and cannot read: those after one epoch, through another. */
public record Gap(long after, long through) {}
