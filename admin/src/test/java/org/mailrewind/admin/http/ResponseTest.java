package org.mailrewind.admin.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.mailrewind.model.MemoryBudget;

class ResponseTest {
    private static final int BUDGET_BYTES = 8 << 20;

    private final MemoryBudget budget = new MemoryBudget(BUDGET_BYTES);

    @Test
    void reservationCoversALargeBody() {
        Response response = createResponse(500);

        assertThat(response.body().size()).isGreaterThan(3_000_000);
        assertThat(budget.getReservedBytes()).isGreaterThan(response.body().size());
    }

    @Test
    void bodyThatDoesNotFitIsRefusedWhileItIsWritten() {
        createResponse(500);

        assertThatThrownBy(() -> createResponse(500))
                .isInstanceOfSatisfying(
                        ApiException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ApiException.Code.UNAVAILABLE));
        assertThat(createResponse(1).status()).isEqualTo(200);
    }

    @Test
    void bodyBeyondTheWholeBudgetIsRefusedForGood() {
        assertThatThrownBy(() -> createResponse(1_000_000))
                .isInstanceOfSatisfying(
                        ApiException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ApiException.Code.TOO_LARGE));
    }

    /** JSON escapes each control character as six bytes. */
    private Response createResponse(int fieldCount) {
        Request request = new Request(
                Optional.empty(),
                "",
                "",
                "",
                Map.of(),
                Map.of(),
                ByteString.EMPTY,
                budget.openReservation(new Object()));
        JsonNode tree = Json.toArray(Collections.nCopies(fieldCount, "\1".repeat(1000)));
        return Response.ofJson(200, tree, request::reserveResponseMemory);
    }
}
