package dev.tercet.platform;

/** Names a call between nodes. Requests and replies are records that nobody changes once they are sent. */
public record Rpc<Q, R>(String name, Class<Q> request, Class<R> reply) {}
