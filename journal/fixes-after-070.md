# The first fixes after 0.7.0
