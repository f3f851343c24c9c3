# Details and figures that left the manual

The manual had 68,000 words, and many passages transcribed thresholds of the code. These are the sections that were shortened or removed, as they stood at `7cea96d3`.
They are not kept current. Their figures are of release 0.2 unless they say otherwise, and "this version" means that release.
