package dev.tercet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.i18n.phonenumbers.PhoneNumberUtil;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class PythonNumbersTest {
    /** After an upgrade of libphonenumber, copy the expected text into the client. */
    @Test
    void thePythonClientHasTheCommandsNumberingPlans() throws IOException {
        String client = Files.readString(Path.of("../../../clients/python/tercet.py"));
        String table = client.split("_PLAN_TABLE = \"\"\"")[1].split("\"\"\"")[0];
        assertThat(table)
                .isEqualToNormalizingWhitespace(PhoneNumberUtil.getInstance().getSupportedCallingCodes().stream()
                        .sorted()
                        .map(NumberingPlan::of)
                        .map(plan -> plan.code() + ":" + plan.trunk() + ":"
                                + plan.lengths().stream()
                                        .mapToObj(Integer::toHexString)
                                        .collect(Collectors.joining()))
                        .collect(Collectors.joining(" ")));
    }
}
