"""The incident of the scripts about gaps in the undo rules: a faulty filter files into Junk, and the repair keeps."""

from undo_support import build_email

ADDRESS = "user@example.com"
DELETE_ALL = (r"STORE 1:* +FLAGS (\Deleted)", "EXPUNGE")


def deliver_misfiled_mail(cluster, email_count, is_control=False):
    """Returns the rewind point, the mail's folder and a session that has listed it. The control files into INBOX."""
    folder = "INBOX" if is_control else "Junk"
    cluster.create_mailboxes(ADDRESS)
    rewind_point = cluster.set_filter(f'require "fileinto"; fileinto "{folder}";')
    for index in range(email_count):
        cluster.send_email(ADDRESS, build_email(f"Invoice {index}"))
    session = cluster.open_session(ADDRESS)
    session.execute_commands("CREATE Work", f"SELECT {folder}", "UID FETCH 1:* (FLAGS)")
    return rewind_point, folder, session


def list_folders(cluster):
    """Returns the folder of each message other than a notice."""
    return [folder for folder, _ in cluster.list_subjects(ADDRESS)]


def count_follow_up_records(cluster):
    """Returns the number of records in the notices after the first, which is the cutover's."""
    return sum(len(notice["changes"]) for notice in cluster.list_notices(ADDRESS)[1:])
