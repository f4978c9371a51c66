# A tick that follows each node

The rule is in `BatchInterval`.
