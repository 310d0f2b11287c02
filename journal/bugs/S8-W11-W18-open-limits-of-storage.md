# Limits of erasure and of damage detection that stay open (S8, W11, W18)

All three come from earlier reviews and measurements of this project.

[S8](S8-erasure-has-exceptions.md) and [W18](W18-unread-damage.md) have their own files.

W11 is [explained](W11-W12-W13-unexplained-observations.md).
