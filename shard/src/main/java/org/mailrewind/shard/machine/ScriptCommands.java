package org.mailrewind.shard.machine;

import com.google.protobuf.ByteString;
import org.mailrewind.client.RefusedException;
import org.mailrewind.client.proto.FailureCode;
import org.mailrewind.client.proto.MailboxRequest;
import org.mailrewind.client.proto.MailboxResponse;
import org.mailrewind.client.proto.PutScript;
import org.mailrewind.client.proto.RenameScript;
import org.mailrewind.model.FeatureLevel;
import org.mailrewind.model.ScriptSets;
import org.mailrewind.model.proto.ChangeScript;
import org.mailrewind.model.proto.ScriptEntry;
import org.mailrewind.model.proto.ScriptSet;
import org.mailrewind.model.proto.Verb;
import org.mailrewind.store.FilterUsage;
import org.mailrewind.store.ScriptTable;
import org.mailrewind.store.StoredMailbox;

/** The requests about a mailbox's Sieve scripts. Each write logs one ChangeScript verb. */
public final class ScriptCommands {
    /** A script up to this size is stored whatever the mailbox's history holds, so that its owner can always replace a harmful one. */
    private static final int SMALL_SCRIPT_BYTES = 8192;

    private final VerbLog log;
    private final ScriptTable table;
    private final ScriptSet scripts;
    private final long position;

    ScriptCommands(VerbLog log) {
        this.log = log;
        table = new ScriptTable(log.mailbox());
        scripts = table.readCurrentSet();
        position = log.shard().getPosition() + 1;
    }

    /** Returns the source of the script {@code name}, or throws {@link RefusedException}. */
    public static String readSource(StoredMailbox mailbox, String name) {
        ScriptTable table = new ScriptTable(mailbox);
        return table.readSource(requireScript(table.readCurrentSet(), name).getVersion());
    }

    MailboxResponse applyRequest(MailboxRequest request) {
        if (log.isLegacy()) {
            throw new RefusedException(
                    FailureCode.FAILURE_CODE_NOT_PERMITTED, FeatureLevel.describeUpgradeRefusal("change of a script"));
        }
        ChangeScript.Builder change = switch (request.getOperationCase()) {
            case PUT_SCRIPT -> preparePut(request.getPutScript());
            case ACTIVATE_SCRIPT -> prepareActivation(request.getActivateScript());
            case ACTIVATE_IMPORTED_SCRIPT -> prepareImportedActivation(request.getActivateImportedScript());
            case DELETE_SCRIPT -> prepareDeletion(request.getDeleteScript());
            case RENAME_SCRIPT -> prepareRename(request.getRenameScript());
            default -> throw new IllegalArgumentException(request.getOperationCase() + " changes no script");
        };
        table.replaceSet(ScriptSets.applyChange(scripts, change.build(), position), position);
        log.apply(Verb.newBuilder().setChangeScript(change));
        return MailboxResponse.getDefaultInstance();
    }

    private ChangeScript.Builder preparePut(PutScript request) {
        ScriptSets.validateName(request.getName());
        ByteString source = request.getSourceBytes();
        ChangeScript.Builder change = ChangeScript.newBuilder()
                .setName(request.getName())
                .setActivate(request.getActivate())
                .setPutSizeBytes(source.size())
                .setIsImport(isImportConfirmation(request));
        ScriptSet changed = ScriptSets.applyChange(scripts, change.build(), position);
        // A repair can leave a mailbox above its limits, and its user must still be able to replace a script.
        ScriptSet allowed = log.shard().getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_5)
                ? scripts
                : ScriptSet.getDefaultInstance();
        if (changed.getScriptsCount() > allowed.getScriptsCount()) {
            Refusals.checkLimit(changed.getScriptsCount(), ScriptSets.MAX_SCRIPT_COUNT, "scripts");
        }
        checkSize("the script", source.size(), ScriptSets.MAX_SCRIPT_BYTES);
        if (ScriptSets.sumSizeBytes(changed) > ScriptSets.sumSizeBytes(allowed)) {
            checkSize("the mailbox's scripts", ScriptSets.sumSizeBytes(changed), ScriptSets.MAX_TOTAL_BYTES);
        }
        if (source.size() > SMALL_SCRIPT_BYTES
                && FilterUsage.isAtLimit(log.mailbox(), FilterUsage.Kind.REPLACED_SCRIPTS)) {
            throw new RefusedException(
                    FailureCode.FAILURE_CODE_OVER_QUOTA,
                    "the mailbox's history has " + (FilterUsage.MAX_BYTES >> 20)
                            + " MiB of replaced scripts; until they expire, a script may have " + SMALL_SCRIPT_BYTES
                            + " bytes");
        }
        table.putSource(position, source);
        return change;
    }

    /** An import stores an equal script again, so that it outlasts the cancellation of an earlier one. That chooses nothing. */
    private boolean isImportConfirmation(PutScript request) {
        ScriptEntry script = ScriptSets.findScript(scripts, request.getName());
        return log.operationId() != 0
                && log.shard().getFeatureLevel().isAtLeast(FeatureLevel.RELEASE_0_5)
                && !request.getActivate()
                && script != null
                && table.readSource(script.getVersion()).equals(request.getSource());
    }

    private static void checkSize(String subject, long sizeBytes, long maxBytes) {
        if (sizeBytes > maxBytes) {
            throw new RefusedException(
                    FailureCode.FAILURE_CODE_OVER_QUOTA,
                    subject + " would have " + sizeBytes + " bytes; the limit is " + maxBytes);
        }
    }

    private ChangeScript.Builder prepareActivation(String name) {
        if (!name.isEmpty()) {
            requireScript(scripts, name);
        }
        return ChangeScript.newBuilder().setName(name).setActivate(true);
    }

    private ChangeScript.Builder prepareImportedActivation(String name) {
        if (scripts.getHasLocalChoice()) {
            throw new RefusedException(
                    FailureCode.FAILURE_CODE_NOT_PERMITTED, "the active script was chosen on this server");
        }
        return prepareActivation(name).setIsImport(true);
    }

    private ChangeScript.Builder prepareDeletion(String name) {
        requireScript(scripts, name);
        if (name.equals(scripts.getActiveName())) {
            throw new RefusedException(
                    FailureCode.FAILURE_CODE_NOT_PERMITTED, "the script is active; deactivate it first");
        }
        return ChangeScript.newBuilder().setName(name).setDelete(true);
    }

    private ChangeScript.Builder prepareRename(RenameScript request) {
        requireScript(scripts, request.getName());
        ScriptSets.validateName(request.getNewName());
        if (ScriptSets.findScript(scripts, request.getNewName()) != null) {
            throw new RefusedException(FailureCode.FAILURE_CODE_ALREADY_EXISTS, "a script with the new name exists");
        }
        return ChangeScript.newBuilder().setName(request.getName()).setNewName(request.getNewName());
    }

    private static ScriptEntry requireScript(ScriptSet scripts, String name) {
        ScriptEntry script = ScriptSets.findScript(scripts, name);
        if (script == null) {
            throw new RefusedException(FailureCode.FAILURE_CODE_NO_SUCH_SCRIPT, "the script does not exist");
        }
        return script;
    }
}
