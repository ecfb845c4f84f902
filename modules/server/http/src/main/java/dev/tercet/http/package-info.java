/**
 * In front of both ends of the path: turns requests into calls on the {@code api} interfaces, with tokens, limits and
 * metrics. Read {@code ApiServer} first.
 */
package dev.tercet.http;
