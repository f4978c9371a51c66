# Thousands of tables, feeds and groups

The figures follow.
