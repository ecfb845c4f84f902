package dev.tercet.http;

import dev.tercet.api.Role;
import java.util.List;

/** Records what callers read. A service asks too much for a line each, so its requests are only counted. */
record ReadAudit(AuditLog log, AuditCounts counts) {
    void lookUp(Exchange exchange, String action, List<Long> numbers) {
        if (exchange.token().role() == Role.SERVICE) {
            counts.read(exchange.token(), exchange.client(), action, (long) numbers.size());
        } else {
            log.lookUp(exchange.token(), exchange.client(), action, numbers);
        }
    }

    void exportPage(Exchange exchange, String table) {
        if (exchange.token().role() == Role.SERVICE) {
            counts.read(exchange.token(), exchange.client(), "export " + table, null);
        } else {
            log.record(exchange.token(), exchange.client(), "export", table);
        }
    }
}
