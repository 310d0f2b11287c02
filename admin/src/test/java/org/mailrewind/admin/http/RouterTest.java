package org.mailrewind.admin.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.mailrewind.model.MemoryBudget;

class RouterTest {
    private static final int PERMIT_COUNT = 512;

    private final Router router = new Router(new Authenticator(List.of(
            new AdminToken("alice", "admin-secret", AdminToken.Role.ADMIN),
            new AdminToken("support", "reader-secret", AdminToken.Role.READ))));

    @Test
    void longPollsOfAReaderKeepOutOnlyReaders() throws InterruptedException {
        CountDownLatch started = new CountDownLatch(PERMIT_COUNT);
        CountDownLatch released = new CountDownLatch(1);
        router.addRoute("GET", "/healthz", Router.Access.PUBLIC, _ -> Response.ofText(200, "ok"));
        router.addQuery("/status", _ -> Json.createObject());
        router.addQuery("/poll", _ -> {
            started.countDown();
            released.await();
            return Json.createObject();
        });
        try {
            for (int index = 0; index < PERMIT_COUNT; index++) {
                Thread.startVirtualThread(() -> getStatus(Router.API_PREFIX + "/poll", "reader-secret"));
            }
            started.await();

            assertThat(getStatus(Router.API_PREFIX + "/status", "reader-secret"))
                    .isEqualTo(503);
            assertThat(getStatus(Router.API_PREFIX + "/status", "admin-secret")).isEqualTo(200);
            assertThat(getStatus("/healthz", "")).isEqualTo(200);
        } finally {
            released.countDown();
        }
    }

    @Test
    void actionRefusesAnUnknownQueryParameter() {
        router.addAction("POST", "/purges", _ -> Json.createObject(), "id");

        assertThat(getStatus(HttpMethod.POST, Router.API_PREFIX + "/purges?id=1", "admin-secret"))
                .isEqualTo(200);
        assertThat(getStatus(HttpMethod.POST, Router.API_PREFIX + "/purges?id=1&dry_run=true", "admin-secret"))
                .isEqualTo(400);
        assertThat(getStatus(HttpMethod.POST, Router.API_PREFIX + "/purges?id=", "admin-secret"))
                .isEqualTo(400);
    }

    private int getStatus(String path, String secret) {
        return getStatus(HttpMethod.GET, path, secret);
    }

    private int getStatus(HttpMethod method, String path, String secret) {
        HttpRequest head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, method, path);
        head.headers().set("Authorization", "Bearer " + secret);
        return router.admit(head, "127.0.0.1")
                .execution()
                .apply(ByteString.EMPTY, MemoryBudget.PROCESS.openReservation(this))
                .status();
    }
}
