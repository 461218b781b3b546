/* A property is one bit of PROPERTIES. check.sh selects one at a time for the planted bugs. */
#ifndef PROPERTIES
#define PROPERTIES 255
#endif
#define check(property, condition) assert(!(PROPERTIES & property) || (condition))
