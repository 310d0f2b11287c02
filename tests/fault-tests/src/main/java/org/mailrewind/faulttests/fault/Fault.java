package org.mailrewind.faulttests.fault;

import java.util.Arrays;
import java.util.List;
import java.util.Random;

/** One fault of a schedule. */
public record Fault(FaultKind kind, FaultTarget target) {
    public static Fault draw(List<FaultKind> kinds, Random random) {
        FaultKind kind = kinds.get(random.nextInt(kinds.size()));
        List<FaultTarget> targets = Arrays.stream(FaultTarget.values())
                .filter(target -> target != FaultTarget.FRONTEND || kind.isApplicableToFrontend())
                .toList();
        return new Fault(kind, targets.get(random.nextInt(targets.size())));
    }
}
