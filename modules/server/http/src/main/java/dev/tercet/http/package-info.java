/**
 * The HTTP API that {@code openapi.json} describes. It turns requests into calls on the {@code api} interfaces, with
 * tokens, quotas, an audit log and metrics. Read {@code ApiServer} first.
 */
package dev.tercet.http;
