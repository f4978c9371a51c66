# What a round costs

Clients are written in slices (`FlushQueue`).
