//! Cuts a plan into stages, and stages into even tasks, from measured sizes.
