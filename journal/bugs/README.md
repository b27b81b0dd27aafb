# Bugs

Each page is one cause: how it showed, why, the fix, what that cost, and the tests.
