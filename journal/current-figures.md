# Measuring the performance page again

The page mixed four formats and several kinds of disturbed machine; it is now [earlier-figures.md](earlier-figures.md). `drafts/measure-figures.sh GROUP` made the new figures, three rounds of each group.
