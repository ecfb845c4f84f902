/** One production process: an engine on the real runtime, behind the HTTP server. Read {@code Node} first. */
package dev.tercet.node;
