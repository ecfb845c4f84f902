/**
 * Beneath every step of the path in production: the runtime's tasks, network and disk on threads, sockets and files. Read
 * {@code HostScheduler} first.
 */
package dev.tercet.jvm;
