# Saving to a store
