# Followers that serve

This entry is being written.
