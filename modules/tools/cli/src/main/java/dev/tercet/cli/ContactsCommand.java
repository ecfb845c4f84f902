package dev.tercet.cli;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.client.TercetClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "contacts", description = "List a subscriber's contacts, and the first call with each.")
final class ContactsCommand extends Question<Answers.ContactPage> {
    @Parameters(paramLabel = "NUMBER", converter = SubscriberNumber.class, description = "The subscriber.")
    private long number;

    @Mixin
    private Paging paging;

    @Override
    Answers.ContactPage ask(TercetClient client, Moment moment) {
        Paging.Rows<Answers.Contact> all = paging.read((limit, cursor) -> {
            Answers.ContactPage page = client.contacts(number, limit, cursor, moment);
            return new Paging.Rows<>(page.watermark(), page.contacts(), page.next());
        });
        return new Answers.ContactPage(all.watermark(), all.rows(), all.next());
    }

    @Override
    String describe(Answers.ContactPage answer) {
        Table table = new Table("CONTACT", "FIRST CALL");
        answer.contacts().forEach(one -> table.row(one.subscriber(), Words.firstCall(one.firstSeen())));
        return (answer.contacts().isEmpty() ? "" : table.toString())
                + Paging.ending(answer.contacts().size(), "contacts", answer.watermark(), answer.next());
    }
}
