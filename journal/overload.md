# Overload

## First runs

The first run at 600,000/s had 40 M accounts and shared the host with a test suite. Even 220,000/s overloaded it. Goodput fell from
211,000 to 169,000/s, owners changed 34 times without a fault, and the generator fell 36 s behind. A run with 4 M accounts on a
quiet host kept 350,000/s with no change of owner. The full-size case on a quiet host has not been run.
